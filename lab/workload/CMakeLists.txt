kestrel_part(workload LINKS kestrel_record csv PACKAGES simdjson libxxhash)
