//! Cluster names, and the secret's file.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use farline_config::{ClusterName, Error};

#[test]
fn a_name_prints_as_it_was_parsed() {
    for text in ["/var/cluster", "etcd://a:2379/lab", "etcd://10.0.0.1:1,[::1]:2,b.example:3/lab-2.x"] {
        assert_eq!(text.parse::<ClusterName>().unwrap().to_string(), text);
    }
    let relative: ClusterName = "cluster".parse().unwrap();
    assert_eq!(relative, ClusterName::Directory(std::env::current_dir().unwrap().join("cluster")));
}

#[test]
fn a_bad_name_is_told_what_is_wrong() {
    for (text, reason) in [
        ("", "empty"),
        ("http://a:1/lab", "http:// is unknown"),
        ("etcd://a:1", "must end in a name"),
        ("etcd://a:1/../lab", "must end in a name"),
        ("etcd://a:1,b/lab", "\"b\" is not host:port"),
        ("etcd://a:70000/lab", "\"a:70000\" is not host:port"),
    ] {
        let message = text.parse::<ClusterName>().unwrap_err().to_string();
        assert!(message.contains(reason), "{text:?}: {message}");
    }
}

#[test]
fn a_secret_is_private_random_and_never_replaced() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [name, other] = folders.each_ref().map(|folder| ClusterName::Directory(folder.path().to_owned()));
    assert!(matches!(name.secret(), Err(Error::NoCluster(_))));
    let secret = name.create_secret().unwrap();
    assert_ne!(secret, other.create_secret().unwrap());
    assert!(matches!(name.create_secret(), Err(Error::SecretExists(_))));
    assert_eq!(name.secret().unwrap(), secret);

    let path = name.secret_path().unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    fs::write(&path, "abc").unwrap();
    assert!(matches!(name.secret(), Err(Error::BadSecret(_))));
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert!(name.secret().unwrap_err().to_string().contains("chmod 600"));
}
