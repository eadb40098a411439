kestrel_part(drafting LINKS kestrel_importer)
