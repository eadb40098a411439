kestrel_part(salvage LINKS kestrel_server kestrel_setup)
