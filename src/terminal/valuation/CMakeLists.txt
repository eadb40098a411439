kestrel_part(valuation LINKS kestrel_csv kestrel_runtime)
