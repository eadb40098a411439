kestrel_part(supervise LINKS kestrel_cluster)
