kestrel_part(wire LINKS kestrel_record PACKAGES libisal libsodium libcrypto)
