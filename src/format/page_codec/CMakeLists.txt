kestrel_part(page_codec LINKS kestrel_bits)
