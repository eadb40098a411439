kestrel_part(forms LINKS kestrel_valuation)
