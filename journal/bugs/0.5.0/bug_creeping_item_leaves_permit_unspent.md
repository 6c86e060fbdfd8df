# A soft item that slipped out left its permit unspent

- **Found by:** `PermitFuzzTest.EachMovedItemHasAValidPermitOfItsOwn` with a width sensor, seed 93, once a change of the failover's timing had changed that seed's history.
- **Symptom:** an item of 78 mm yielded at 15 mm/s, up to 47 mm above the command. It was carried away and slipped out. The same permit then grasped a second item (P3).
- **Cause:** a contact is a stall: less than 2.5 mm of progress within the response time. The item never stalled the fingers, so the closing counted as empty.
- **Fix:** a closing is empty only if the fingers have also covered a quarter of their error in each response time. The rule acts only at the reopening, so
  fingers that are much slower than their `max_velocity` lose another try, and never a grasp.
- **Not covered:** an item that yields faster than that is not distinguishable from slow fingers.
- **Test:** `GripSensorTest.SoftItemThatSlipsOutDuringTheClosingSpendsThePermit`. The fuzz test passes on seeds 1-600 with a width sensor.
