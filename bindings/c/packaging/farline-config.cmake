# find_package(farline) gives farline::farline, which is the shared library, and farline::static.

if(TARGET farline::farline)
  return()
endif()
get_filename_component(_farline_prefix "${CMAKE_CURRENT_LIST_DIR}/../../.." ABSOLUTE)

add_library(farline::farline SHARED IMPORTED)
set_target_properties(farline::farline PROPERTIES
  IMPORTED_LOCATION "${_farline_prefix}/lib/@SHARED@"
  IMPORTED_SONAME "@SHARED@"
  INTERFACE_INCLUDE_DIRECTORIES "${_farline_prefix}/include")

add_library(farline::static STATIC IMPORTED)
set_target_properties(farline::static PROPERTIES
  IMPORTED_LOCATION "${_farline_prefix}/lib/libfarline.a"
  INTERFACE_INCLUDE_DIRECTORIES "${_farline_prefix}/include"
  INTERFACE_LINK_LIBRARIES "pthread;dl;m;rt;util")

unset(_farline_prefix)
