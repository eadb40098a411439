kestrel_part(recording LINKS kestrel_workload kestrel_os)
