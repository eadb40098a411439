kestrel_part(workload LINKS kestrel_record kestrel_os csv PACKAGES simdjson libxxhash)
