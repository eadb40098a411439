kestrel_part(codec LINKS kestrel_record)
