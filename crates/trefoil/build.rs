//! Lays the program out so that the kernel can map its code in huge pages (see `allocator::put_code_in_huge_pages`).

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|os| os == "linux") {
        // An address and its offset in the file must agree within a huge page.
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    }
}
