kestrel_part(log LINKS kestrel_record)
