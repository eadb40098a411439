kestrel_part(peer LINKS kestrel_bench)
