kestrel_part(bits LINKS kestrel_record)
