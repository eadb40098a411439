kestrel_part(link LINKS kestrel_recording PACKAGES libisal TEST_LINKS kestrel_wire)
