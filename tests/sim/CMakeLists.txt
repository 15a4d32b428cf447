fablock_tests(sim_tests fablock_sim)

set(pytest /usr/bin/python3 -B -m pytest -q -p no:cacheprovider)

add_test(NAME sim.search COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/test_search.py)
# It is the longest test, so it starts first.
set_tests_properties(sim.search PROPERTIES PROCESSORS 12 COST 1000 TIMEOUT 1500
                     ENVIRONMENT "FABLOCK_SEARCH=$<TARGET_FILE:fablock-search>;FABLOCK_SANITIZE=${FABLOCK_SANITIZE}")

if(NOT FABLOCK_SANITIZE)
  add_test(NAME sim.removal COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/test_removal.py)
  set_tests_properties(sim.removal PROPERTIES PROCESSORS 4 TIMEOUT 1500 LABELS release-only
                       ENVIRONMENT FABLOCK_BUILD=${PROJECT_BINARY_DIR})
  add_test(NAME sim.catchers COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/test_catchers.py)
  set_tests_properties(sim.catchers PROPERTIES LABELS release-only ENVIRONMENT FABLOCK_BUILD=${PROJECT_BINARY_DIR})
endif()
