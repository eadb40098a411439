kestrel_part(store LINKS kestrel_record)
