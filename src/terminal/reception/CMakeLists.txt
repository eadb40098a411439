kestrel_part(reception LINKS kestrel_cache)
