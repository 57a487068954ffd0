//! Identifies the machine by what is not on its disk, and so differs between copies of one image.
//!
//! # Invariant
//!
//! Only sources that are the same at every boot and for every user count. A changed hardware ID
//! stops the node, because its data directory then appears to be a copy.

use std::path::Path;

/// Returns the board's serial number, or else the lowest MAC address of its built-in Ethernet ports.
pub fn read_hardware_id() -> Option<String> {
    read_from_sysfs(Path::new("/sys"))
}

fn read_from_sysfs(sysfs: &Path) -> Option<String> {
    read_identifier(&sysfs.join("firmware/devicetree/base/serial-number")).or_else(|| {
        let interfaces = sysfs.join("class/net").read_dir().ok()?;
        interfaces.filter_map(|interface| read_built_in_address(&interface.ok()?.path())).min()
    })
}

/// Excludes virtual interfaces, USB adapters, which are unplugged, and Wi-Fi, which is randomized.
fn read_built_in_address(interface: &Path) -> Option<String> {
    let bus = interface.join("device/subsystem").read_link().ok()?;
    let is_permanent = std::fs::read(interface.join("addr_assign_type")).ok()? == b"0\n";
    let is_built_in = is_permanent && !bus.ends_with("usb") && !interface.join("phy80211").exists();
    read_identifier(&interface.join("address")).filter(|_| is_built_in)
}

/// Returns the file's letters and digits, unless they are all zero, as on an unprogrammed board.
fn read_identifier(path: &Path) -> Option<String> {
    let mut text = std::fs::read_to_string(path).ok()?;
    text.retain(|character| character.is_ascii_alphanumeric());
    text.contains(|character| character != '0').then_some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefers_the_serial_number_and_ignores_unstable_addresses() {
        let sysfs = tempfile::tempdir().unwrap();
        let write_file = |relative_path: &str, content: &str| {
            let path = sysfs.path().join(relative_path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, content).unwrap();
        };
        let add_interface = |index: u8, bus: &str, assignment_type: u8| {
            let interface = format!("class/net/eth{index}");
            write_file(&format!("{interface}/address"), &format!("00:00:5e:00:53:0{index}\n"));
            write_file(&format!("{interface}/addr_assign_type"), &format!("{assignment_type}\n"));
            write_file(&format!("{interface}/device/uevent"), "");
            let link = sysfs.path().join(interface).join("device/subsystem");
            std::os::unix::fs::symlink(bus, link).unwrap();
        };
        write_file("firmware/devicetree/base/serial-number", "00000000\0");
        add_interface(0, "bus/usb", 0);
        add_interface(1, "bus/platform", 1);
        add_interface(2, "bus/pci", 0);
        write_file("class/net/eth2/phy80211", "");
        assert_eq!(read_from_sysfs(sysfs.path()), None);

        add_interface(4, "bus/pci", 0);
        add_interface(3, "bus/platform", 0);
        assert_eq!(read_from_sysfs(sysfs.path()).as_deref(), Some("00005e005303"));

        write_file("firmware/devicetree/base/serial-number", "10000000a3c1f2e4\0");
        assert_eq!(read_from_sysfs(sysfs.path()).as_deref(), Some("10000000a3c1f2e4"));
    }
}
