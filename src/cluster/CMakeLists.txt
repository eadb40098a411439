kestrel_part(cluster LINKS kestrel_log)
