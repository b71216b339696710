# Bug 272: a checkpoint by root locked a user's local cluster out of its own map

A model that tested 49c0676d found it. Root ran `farline checkpoint` under a umask of 027. The user's new clients could then not
connect, and one crash stopped all updates.

Since the fix of bug 144 a checkpoint writes the configuration store, and the file took its writer's umask. Now it has mode 644,
inside a folder that only the owner can enter.

`the_map_in_a_private_folder_is_readable_whatever_its_writers_umask` shows it, and fails without the fix. It costs one system
call for each change of the map.
