# Installs docs/ and examples/ into documents_directory, with links that work there. A link to any
# other file of the repository becomes text.

get_filename_component(source_directory ${CMAKE_CURRENT_LIST_DIR} DIRECTORY)
file(INSTALL ${source_directory}/docs/ ${source_directory}/examples
     DESTINATION ${documents_directory} USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)
file(GLOB_RECURSE pages RELATIVE ${source_directory}
     ${source_directory}/docs/*.md ${source_directory}/examples/*.md)
foreach(page IN LISTS pages)
  file(READ ${source_directory}/${page} text)
  string(REPLACE "](../../docs/" "](../../" text "${text}")
  if(page MATCHES "^docs/(.*)")
    set(page ${CMAKE_MATCH_1})
    get_filename_component(page_directory ${source_directory}/docs/${page} DIRECTORY)
    file(RELATIVE_PATH source_prefix ${page_directory} ${source_directory})
    string(SUBSTRING ${source_prefix} 3 -1 documents_prefix)
    string(REPLACE "](${source_prefix}examples/" "](${documents_prefix}examples/" text "${text}")
    string(REPLACE "." "\\." source_pattern ${source_prefix})
    string(REGEX REPLACE "\\[([^]]*)\\]\\(${source_pattern}([^)#]*)[^)]*\\)"
           "\\1 (`\\2` in the source tree)" text "${text}")
  endif()
  file(WRITE $ENV{DESTDIR}${documents_directory}/${page} "${text}")
endforeach()
