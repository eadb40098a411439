pkg_check_modules(cli_packages REQUIRED IMPORTED_TARGET CLI11 simdjson spdlog)

# The commands that need none of the servers' code. Both programs have them.
set(desk_sources answer_text archive_flags channel_sockets daemon_address daemon_client daemon_replies dated_line file_list
    file_reception inspect_command main read_command states_command tape_command terminal_command terminal_flags
    token_command upgrade_command value_command watch_output)
list(TRANSFORM desk_sources REPLACE ".+" "${CMAKE_CURRENT_SOURCE_DIR}/\\0.cpp")
add_library(kestrel_desk_commands OBJECT ${desk_sources})
kestrel_join_sources(kestrel_desk_commands)
target_link_libraries(kestrel_desk_commands kestrel_bindings kestrel_gateway kestrel_inspect kestrel_upgrades PkgConfig::cli_packages)
target_include_directories(kestrel_desk_commands PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(kestrel_desk_commands PUBLIC KESTREL_VERSION="${PROJECT_VERSION}")

# A site with no uplink cannot fetch libraries, so it has those linked in that Debian offers for that.
add_executable(kestrel-receiver receiver/receiver_program.cpp)
target_link_libraries(kestrel-receiver -l:libboost_url.a -l:libcsv.a -l:libsodium.a -l:libxxhash.a kestrel_desk_commands)
if(KESTREL_TERMINAL_ONLY)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM sources ${desk_sources})
add_executable(kestrel ${sources})
kestrel_join_sources(kestrel)
# As shared libraries, gRPC's fifty take half the time of a `kestrel read`, which uses none of them.
pkg_check_modules(grpc REQUIRED grpc++ protobuf)  # As in cmake/protocol.cmake, since each look-up takes seconds.
list(FILTER grpc_STATIC_LIBRARIES INCLUDE REGEX "^(grpc|gpr|protobuf|upb|absl_|re2|address_sorting)")
list(TRANSFORM grpc_STATIC_LIBRARIES REPLACE ".+" "-l:lib\\0.a")
if(NOT KESTREL_SANITIZE STREQUAL "thread")  # ThreadSanitizer can pass over only a shared library.
  target_link_libraries(kestrel ${grpc_STATIC_LIBRARIES} cares z ssl crypto)
  foreach(verb init destroy wait signal broadcast)  # See rpc_waits.cpp.
    target_link_options(kestrel PRIVATE LINKER:--wrap=gpr_cv_${verb})
  endforeach()
endif()
target_link_libraries(kestrel kestrel_desk_commands kestrel_parts)
