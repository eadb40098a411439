kestrel_part(machines LINKS kestrel_bench)
