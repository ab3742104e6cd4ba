package io.lhstore.client.admin;

import io.lhstore.client.driver.Driver;

public final class Admin {
    public Admin(Driver driver) {}
}
