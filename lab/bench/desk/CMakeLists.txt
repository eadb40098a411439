# A program of its own, so that its memory and processor time are the terminal library's and not the lab's.
kestrel_part(desk LINKS kestrel_bindings kestrel_sharing kestrel_recording)
add_executable(kestrel-lab-desk main.cpp)
target_link_libraries(kestrel-lab-desk kestrel_desk)
add_dependencies(kestrel-lab kestrel-lab-desk)
