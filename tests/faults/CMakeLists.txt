fablock_tests(fault_tests fablock_sim)

# These make thousands of simulations, each on one real thread: slow under ThreadSanitizer, with nothing to find.
if(FABLOCK_SANITIZE MATCHES thread)
  set_source_files_properties(damage_test.cpp dash_test.cpp death_test.cpp fairness_test.cpp naive_test.cpp
                              repair_test.cpp repairer_test.cpp seat_damage_test.cpp scale_test.cpp seats_test.cpp stall_test.cpp sweep_test.cpp
                              sweep_duty_test.cpp lending_fault_test.cpp footprint_test.cpp shared_test.cpp
                              PROPERTIES HEADER_FILE_ONLY ON)
endif()
