kestrel_part(import LINKS kestrel_record kestrel_table)
